# How do prepared maps survive a restart?

Date: 2027-01-10
Status: Stands.
Problem: After an engine's restart a prepared night reused 0 of 294 maps, and took 2.3 times as long.
Options: A label with each output on its machine; one list at the driver.
Result: One list at the driver. `RestartedEngineTest` reuses every map after two kills. No night has been timed with it.

With labels, a new engine learns everything from its executors. But a map may lose a vote while its machine is away, so the driver would need a durable list of voided outputs as well, and would never know when to shorten it.
A list of what may be reused needs no second one: removing the file voids everything at once, takes no space on a full disk, and costs one sync. The price is that a crash just after a dispute loses all prepared maps, until the next list is written half a second later.

The list is tied to the sizes and times of the engine's jars, which is stricter than a compute version, and so also covers any dictionary in the code.

Set-aside records are not kept, so after a restart a takeover reads its input. They are about as large as the outputs, and would double what a preparation writes.
