/** Measures where each machine's time goes, and carries that to the coordinator. Nothing is decided by it. */
package io.quorate.engine.time;
