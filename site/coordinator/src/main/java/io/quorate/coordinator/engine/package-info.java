/**
 * Keeps the engine's process running and connected, or adopts the one that is. Start with
 * {@link io.quorate.coordinator.engine.EngineSupervisor}.
 */
package io.quorate.coordinator.engine;
