# Sites that could not recompute

## How it showed

A tester found both, on running processes.

- An upgrade changed where the stripes of a user's job are cut. Then a site lost its disk. Every site recomputed the lost parts "unlike the receipt's".
  The holders refused a rescue for two hours, since those sites had the input. The parts had one copy meanwhile.
- A site without an engine said that it was restoring parts, and the others gave way for an hour.

## The cause

Whoever had the input was taken to be able to recompute, by its peers and by itself.

## The fix

A site cannot recompute once three runs in a row have failed, or once it has had no working machine for two minutes, as long as a silent site is waited for.
It then promises no run. While a part is in doubt it announces that (`cannot_recompute`), and the others count it like a site without input.
So the next site takes its turn, and if there is none, the holders send a rescue.

That word counts only for the site that gives it. A liar gets no rescue while a correct site can recompute, and rescues are rationed as before.
Output is still reported as lost only if no site has the input.

## The test

`RestorationScenarioTest`. Three of its four cases fail without the fix; the fourth is the liar's.

## What it costs

One field in announcements. A part is now rescued, outside the traffic bound, also when every site that lacks it has lost its engine.
A rescue still waits for three failed runs at each such site, one site after another. A run ends at its first wrong part, which takes the maps of one stripe at least.
