/**
 * A site's daemon: its file, its start, and the calls of clients. {@code Coordinator} joins the parts.
 */
package io.quorate.coordinator;
