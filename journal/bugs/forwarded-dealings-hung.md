# A short interruption made forwarded creations hang for 60 s

A model tester stalled a node's links for 2 s. Of 20 creations that it forwarded, 7 to 17 got no answer.

**Cause.** A new link replaced the old one, with its frames. Nothing told the entry node, and a dealing is never hedged.

**Fix.** A holder records the forwarded requests that it has yet to answer. Each second, the entry node asks about those older than 0.5 s, and
repeats the ones that the holder does not know. Both messages have the background priority, so they overtake neither a request nor an answer. Reacting
to the new link alone would have missed full queues. A repetition is what a closed link already caused, and L2 makes it safe.

**Cost.** Two new peer messages. A refresh whose answer was lost runs twice.

**Test.** `forwarding::repeats_a_request_whose_frame_or_answer_was_lost`.
