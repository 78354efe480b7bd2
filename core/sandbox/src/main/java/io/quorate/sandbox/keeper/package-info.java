/** Traces a sandbox's processes, and notices where it answers them otherwise than the machine. Start at {@link io.quorate.sandbox.keeper.Keeper}. */
package io.quorate.sandbox.keeper;
