# Host names failed in three ways (part of N47)

Seen in an independent test, by a model, and reproduced by `luns/host_name_faults`.

| Symptom | Cause | Fix |
|---|---|---|
| A name failed if its first address dropped packets | That attempt used the whole deadline | The addresses take turns, with a timeout that starts at 150 ms and doubles. The next connection starts at the last one tried |
| A silent name service blocked connections, also to IP addresses, and the exit | `getaddrinfo` ran without a deadline, on threads that are joined, four at a time | One detached lookup per name, for which callers wait until their deadline. After 100 ms or a failure, the last result applies. An IP address needs no lookup |
| Other machines could not reach a server | Debian maps the machine's own name to 127.0.1.1, and the server listened there | It listens on all IPv4 addresses then, and logs that |

**Cost.** One thread start per lookup. A server with such a name is reachable on every interface. The lookup at a server's start still blocks, because it cannot listen without it.
