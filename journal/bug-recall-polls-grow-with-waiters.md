# The polls of 20,000 recalls delayed those recalls

Found by running `concurrent_recalls_fence_mount` at ten times its size.

**Symptom.** With 20,000 mapped files, readers got SIGBUS after 60 s in both runs. 2,000 took 3.6 s, and 10,000 took 38 s.

**Cause.** For each waiting file, the leader repeated its recall every 100 ms, and the holder polled its kernel notification as often. So the work was the product of the files and their wait, and it saturated both event loops.

**Fix.** Beyond 1,000 waiting files, those intervals grow, so that each kind of poll happens at most 10,000 times a second. The 20,000 loads then took 38.7 and 19.7 s, on 8 CPUs of a busy machine, and 2,000 took 2.8 s.

**Test.** `RepeatedRecallsHaveABoundedRate`, for the leader. The holder's intervals have no test.

**Cost.** With 20,000 waiting files, a lost recall is repeated after 2 s. The leader's timer still visits every waiting file 40 times a second.
