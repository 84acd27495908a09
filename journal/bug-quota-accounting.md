# A rename that lowered a quota's total gave EDQUOT (N33)

Found by an independent test of limits, by a model. With a limit of 1,200 bytes, replacing a file of 1,000 by one of 500 failed
if the replaced file had a hard link outside the quota.

## Cause and fix

No quota may refuse the charge that passes to the other link, so `transfer_charges` left out that whole transfer, with its credit.
From `rules_version` 1 on, it counts for each quota that loses the charge. The model of `random_test.cc` had the same rule, and
now compares the totals both before and after the charges pass on.

Tests: `limits/rename_over_hard_link_false_edquot` and `ReplacedHardLinkIsCreditedOnlyIfItsChargeLeaves`.

## Still open

`suspects/quota_is_bypassed`: an unlinked open file has no limit, and a hard link carries a file into a full quota. Nothing was
built for these. Options that were considered:

- Charging an unlinked file until its reclaim would delay the room that `rm` frees, so the next write could get EDQUOT.
- Checking a `link` against the target's quotas does not bound many links that each fit. A rule that links never cross a quota
  needs a scan of the subtree at each rename of a directory.
