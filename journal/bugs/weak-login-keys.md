# Keys were judged by their length in bytes

Found by an AI model that tested the system and had not written it.

RSA keys of 1,952 to 2,047 bits logged players in, since their encoding was measured. A secp256k1 key passed for P-256, and then hid a good key after it. `key_ops` was ignored.

The modulus's bits are now counted, a point must lie on P-256 or P-384, and a JWKS key that lists its operations must be one for signatures. A key that cannot be used sends the check on to the next. A node whose PEM file has such a key now refuses to start.

`a_pem_key_that_is_one_bit_short_or_of_another_curve_is_refused` and `a_key_set_has_no_use_for_a_key_that_is_short_or_off_its_curve_or_not_for_verifying` failed before.
