# Version 0.8.0 at full size, on separate machines

## The questions

One machine can imitate uneven links and delays, but not 120 clients that each have their own two cores. So:

1. At a fifth of the size: where does a mutation's time go on real machines, and do the changes of placement and prefetching gain there what they gain on one machine?
2. At the size of [the first table](full-size-0.6.0.md): how do 0.6.0 and 0.8.0 compare on the same machines, and what breaks past the peak?
