\set kind least(200, int(pow(201, random(0, 999999) / 1000000.0) - 0.5))
\set cost random(1, 10000)
\set me random(0, 999)
call sell(:me, :kind, :cost);
