# The web page changed literals, repeated updates and cancelled other users' queries

**Found by** a trial as a new user (a model), in Chromium. `WebPageTest` has cases for each.

| Symptom | Cause | Fix |
|---|---|---|
| Formatting removed the leading spaces in a multi-line literal | The editor library indents every line, and removes empty ones. Enter, Tab and a closing bracket indent too | The page has its own formatter, which changes only white space between tokens. Indentation skips lines that begin in a literal |
| After a lost response and a reload, a retry committed again | The key was in the tab's last outcome, so a query in that tab also dropped it | The key is stored before the request is sent, under a hash of the formatted text. A retry with other white space reuses it and gets 422. After `retention`, the page asks first |
| A double click on Cancel ended two queries | Each refresh rebuilt the rows | A row keeps its element. While the pointer is in the table, ended rows stay, and the content above keeps its height |

**Not chosen.** Ignoring only the second click would leave rows that move between aiming and clicking. A confirmation for every Cancel is used only for touch, which has no hovering.
Overriding the library's indentation rule would still empty the lines of a literal that have only spaces.

**Cost.** Two tabs that run the same update at the same time share a key, so it commits once; the second says so.
