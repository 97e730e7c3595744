# Bug 48: The web page commits twice, rewrites variables and shows cut results as whole

**Found by** an independent tester of the page (a model).

**Symptom.** Ten cases: a double click or a held key ran an update again; Enter completed a variable; the statements of an IRI were cut
silently; columns sorted as text; a link, a plan and dashboard figures outlived what they described; long downloads and Unicode spaces
failed; tabs lost text and outcomes without a warning.

**Cause.** Separate omissions in the scripts of the page.

**Fix.** Second clicks and repeated keys are ignored. Completion opens only on Ctrl+Space. The query for an IRI has no `LIMIT` and puts its
own statements first. The node sorts a column, so that the order is written once. The link and the plan close when they are outdated, and
Stop ends a plan. An old count names its snapshot, and a load shows its current rate. A long query is downloaded by `POST`. Tabs warn if
they cannot be stored or are closed during an update.

**Cost.** A click on an IRI sorts all its statements before the first is shown. Sorting a column takes a request, and fails with a message
above 4 MB of distinct terms.

**Test.** Eleven new cases of `WebPageTest`, in Chromium, failed without the fix.

**Scenario.** The bug has none.
