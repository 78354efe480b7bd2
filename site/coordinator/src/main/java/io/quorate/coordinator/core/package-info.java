/**
 * The one thread that runs the protocol, and the journal that it syncs before it acts. Start with
 * {@link io.quorate.coordinator.core.CoreLoop}.
 */
package io.quorate.coordinator.core;
