/**
 * The links between sites. They may lose messages, which the protocol repairs. Start with
 * {@link io.quorate.coordinator.peers.Peers}.
 */
package io.quorate.coordinator.peers;
