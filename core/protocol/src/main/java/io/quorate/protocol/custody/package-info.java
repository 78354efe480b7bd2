/**
 * A site's files: what it holds, how it gets back what it lost, and what it may send within the traffic budget.
 * Start with {@link io.quorate.protocol.custody.Custody}; docs/internals/storage.md has the rules.
 */
package io.quorate.protocol.custody;
