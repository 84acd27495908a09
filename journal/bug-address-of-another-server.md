# A server at another one's former address was taken for it

Found by an independent test of the tools, by a model.

| Symptom | Cause | Fix | Script in `tests/cases/tools` |
|---|---|---|---|
| `lun move --attest-off` said that a dead server was not off | Its successor answered at the same address, under a new name | The answer has the server's name | `move_to_new_name_at_old_address_is_refused` |
| After `lun move`, an idle mount's reads gave EOPNOTSUPP for ever | A replica at the old address refused the unknown service with a final error | The error is `kUnavailable`, after which a mount reloads the LUNs and retries | `replica_at_former_block_address_fails_reads` |

`ChannelTest.ReturnsTheErrorOfTheHandler` expects the new code.

**Cost.** None.
