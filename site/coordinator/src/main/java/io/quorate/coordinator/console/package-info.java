/**
 * What people and monitoring are shown. Nothing here decides anything. Start with
 * {@link io.quorate.coordinator.console.Console}.
 */
package io.quorate.coordinator.console;
