/**
 * All that one site decides, as one state machine. {@link io.quorate.protocol.site.SiteCore} is what the
 * coordinator sees of it, and {@link io.quorate.protocol.site.Site} joins the register, the voting and custody.
 * Start here.
 */
package io.quorate.protocol.site;
