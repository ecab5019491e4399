# One stalled holder made a coordinator refuse beside a cut zone

**Found by** a ramp on 48 separate machines with a zone cut off.

**Cause.** Any 3 holders that had been silent for 150 ms counted as the coordinator's own isolation. With 2 of them cut off, a stall of the third ended an attempt that no other coordinator could improve on.

**Fix.** A silent holder counts only if no node of its zone has sent anything for 150 ms.

**Test.** `stall_of_a_third_holder_is_no_isolation`.
