# Transport and identity

Figures are from a shared 32-core development machine, over loopback, unless marked as prototype figures.

## Who is who

A quorum counts distinct sites, so the transport has one job that safety rests on: nobody may appear under two names.

| Option | Verdict |
|---|---|
| One certificate authority for the federation | Whoever holds its key can be every site at once. That is a single party whose failure defeats any f |
| Each member's self-signed certificate in an ordinary trust store | A trust store treats its entries as authorities. Safety would rest on extensions that each member writes into its own certificate |
| Compare the presented certificate with the listed one, byte for byte | **Chosen.** One comparison, and the name comes from the federation's file, never from the certificate's subject |

These were argued, not built. The price: changing a key means handing out a new file ([replacing-keys.md](replacing-keys.md)), and certificates do not expire.
The file refuses two members with one key or certificate. A channel trusts only the one site it was opened to, so
a site that captures another's address cannot answer for it.

Each member has two keys because one would not serve. Statements are signed with Ed25519 (prototype figure: 30,000
signatures a second with BouncyCastle), and in the prototype Ed25519 certificates failed on gRPC's default TLS provider. TLS uses P-256.

## Noticing a silent cut, and its end

A link that drops packets silently is the usual way for a site to go dark, and it often comes back with the old
connection dead (a firewall has forgotten it) or deep in TCP's retransmission back-off. The aim was a working link
within about 2 s of healing.

The first plan was gRPC's keep-alive with a short interval. But gRPC's Java client raises any interval below 10 s
to 10 s. The other way is for the receiver to send an empty *pulse* on the stream every second; after two missed
pulses the sender dials a fresh connection every second, and keeps the old stream until a new one pulses.

Both were built, and run through a relay after whose cuts no older connection ever carries a byte again
(`LinkTrial`, commit `ddc07f0`, removed in the next). Time from healing to the first delivered message, one run each:

| Length of the cut | gRPC's keep-alive, as eager as it can be | Pulses and redialling |
|---|---|---|
| 0.5 s | 9.3 s | 1.3 s |
| 3 s | 6.8 s | 0.7 s |
| 8 s | 1.8 s | 0.7 s |
| 15 s | 4.8 s | 0.8 s |
| 30 s | 9.7 s | 0.7 s |

With keep-alive, a half-second hiccup outlasts the 4 s after which a peer counts as silent, and so costs a takeover.
Pulses were chosen. They cost one small TLS record a second on each link, and a TLS greeting a second towards a dark peer.

Dials overlap because one deadline cannot suit both cases: a dial swallowed by the cut should be given up in a second,
and a handshake with a cold JVM on two cores needs several. A false alarm costs a handshake and loses nothing, since
the old stream is closed in good order. Using the peer's own heartbeats in place of pulses would be free, but they
travel on its connection to us, and say nothing of ours to it.

## Floods and full queues

The core repairs lost messages, and must never wait for a peer. So each outgoing queue holds 32 MiB and then drops.
While a link is down, messages older than 4 s are dropped too.

Incoming, a stream is read only while its *sender* has under 4 MiB waiting for the core, so a flood backs up into the
flooder's memory. A peer may have eight streams. The flow-control window is fixed at 4 MiB, twice what a 200 Mbit/s,
80 ms link holds; left to itself gRPC probes for a window with pings, which would add to every idle link.

I first took those byte limits for a bound on memory. They are not: a 16 MB message of eight million empty batches
parsed into 359 MB of objects, so three of them from one liar would have filled any correct site's 1 GB heap. A
message's fields are now counted before it is parsed, and one with over 250,000 is dropped; a full page of reveals has
about 25,000. The core's pages must stay under that.

Connections and clients' calls had no limits at first; [security.md](security.md) tells how they got them.
