# `site check` passed a journal that `site run` refused

## How it showed

`site check` exited 0, and `site run` then refused to start. A tester found it, on running processes.

## The cause

The check never looked into the state folder. So it missed a journal that is damaged, of a newer format or of another site; an open job of another release;
a change of keys that comes too early; and a federation's file that cannot follow from the last one.

## The fix

Both commands now apply the same rules, in `StateCheck`. The check opens the journal read-only and takes no lock, so it works beside a running coordinator,
and leaves the journal fit for the former release.

## The test

`SiteCheckTest`, for each refusal, and for the states that must pass.

## What it costs

The check reads the whole journal, as a start does. It needs the right to write to the state folder, for SQLite's library and index, so run it as the site's user.
