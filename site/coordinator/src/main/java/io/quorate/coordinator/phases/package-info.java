/** Where the time of this site's machines went, for {@code explain}, {@code prepare} and the console. It decides nothing. */
package io.quorate.coordinator.phases;
