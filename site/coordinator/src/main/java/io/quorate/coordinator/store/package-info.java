/**
 * The store's two users: {@link io.quorate.coordinator.store.StoreWorker} performs the protocol's commands, and
 * {@link io.quorate.coordinator.store.SiteFiles} serves clients.
 */
package io.quorate.coordinator.store;
