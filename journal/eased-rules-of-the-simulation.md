# Three eased rules of the simulation

A model that had not written them judged three conditions in `Nemesis`, by taking each out. The runs were of 400 seeds with a rebuild, from 35,000,000.

| Rule | Without it | Verdict |
|---|---|---|
| No rebuild unless every living store has a head (`ca8983aa`) | It had spared 8 seeds, all with fewer than n-f heads. Four of them then bound no name at all | Sound below n-f: such a site has never been `ready`, and its store looks like a wiped one. The rule now asks for only n-f heads |
| Engines forget everything before a rebuild (`fd0dd1aa`, `000f6567`) | One seed failed: an engine finished a task of a job that the rebuild had forgotten | [A fault of the system was behind it](bugs/engine-outlived-a-rebuild.md). A real rebuild now ends the engine too, so the rule stays |
| A wiped site counts among the f until its store has its open jobs' code (`1260d63f`) | Not run without it | Too easy, since it would cover for a site that says `ready` too early. The site's own word now ends that wait too |
