/**
 * Which values the register may bind, and what proves that it has. Clients and sites use the same rules: start
 * with {@link io.quorate.protocol.evidence.Evidence}, then {@link io.quorate.protocol.evidence.Receipts}.
 * docs/reference/receipts.md has them in prose.
 */
package io.quorate.protocol.evidence;
