# A site whose whole store failed went on counting as a copy

**Found by** a model that wrote a test for [another bug](site-went-on-blaming-its-store.md).

**How it showed.** In the simulation, a site's store answered every command with an error. An hour after a job had begun, the site still named no problem with its copy of the input.

**The cause.** A copy is given up after three failed checks. Each check first waits for the manifest, which a failing store can neither read nor take from a peer, so the third never came.

**The fix.** An error of the store ends that wait, and the check then fails and counts. A manifest that is merely missing is still waited for.

**Test.** `PassingOutageScenarioTest.itHoldsItsCopyAgainOnceTheStoreIsBackWithIt`, and the one before it.
