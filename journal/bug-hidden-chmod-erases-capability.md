# A hidden caller's chmod erased `security.capability` (variant of N84)

Found by an independent test of earlier fixes, by a model.

**Symptom.** Outside the daemon's PID namespace, `chmod u-s` by a non-owner with `CAP_FOWNER` erased the attribute.

**Cause.** The daemon cannot read that caller's capabilities, so it took the request for the kernel's removal of privileges before
`fallocate` or `copy_file_range`.

**Fix.** The kernel removes the attribute before it sends such a request. If the file still has it, and has the mode that the
kernel has cached, a hidden caller's request is a `chmod`.

**Cost.** Up to two more queries when a hidden non-owner clears set-ID bits.

**Test.** `permissions/hidden_chmod_erases_capability`, which also checks that `fallocate` removes the attribute.
