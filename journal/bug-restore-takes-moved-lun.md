# A restore gave a moved LUN back to its former server

Found by an independent test of the tools, by a model.

**Symptom.** A block server that had started with an outdated file took over a LUN that every file assigned to another server by the time of the restore.

**Cause.** The reservation of a store epoch and each adoption acquired every LUN that the server had attached.

**Fix.** Both requests list the LUNs that the administrator's file assigns to the server, which acquires only those. Without the list, as from 0.3.0, it acquires all.
That alone still failed in 6 of 20 runs, because the store accepts the first registration. So a server does not register a LUN that another has adopted and not yet opened, except in a `lun move`.

**Test.** `backup/restore_gives_moved_lun_to_former_server`.

**Cost.** None.
