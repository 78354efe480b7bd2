# Watching the deliveries

## The problem

Until `adopt` refused at 01:00, nothing showed that a bank was missing. A refused file was a warning in cron's log, and a file that came after the close was in no result, and on no page.

## Options

| Who knows what is expected | |
|---|---|
| Each site's own file | Four providers would have to edit it whenever a bank joins |
| A name in the register | Agreed and durable, but kept for ever, for something that no result depends on |
| An option of `prepare` | `prepare` exits 2 while nothing has arrived, which is when the list matters most |
| **A notice to each site, `quorate expect`** | A site that misses one gets the next, since cron repeats it |

Each site lists its own store, so a file that reached only three providers shows as late at the fourth. It looks only while a page or a scrape asks, on another thread, and then pauses twenty times as long as the look took.

Only the sites of the last stripe judge files. So the client passes on what f+1 of them say alike. It asks what the sites were told before in the round trip that it makes anyway, so a night without bad files takes no more time.

At first a file's state followed from its length and time. It now [follows from its digest](bugs/console-believed-a-files-time.md).
